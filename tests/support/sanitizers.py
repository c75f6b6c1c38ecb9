"""Finds the reports of ASan, LSan, UBSan and TSan, which nodes write to their logs."""

import re

REPORT_START = re.compile(r"(?:ERROR|WARNING|FATAL): \w+Sanitizer|\w+Sanitizer: CHECK failed|:\d+: runtime error: ")
PRINTED_REPORT_BYTES = 8000


def check_sanitizer_reports(log_directory):
    """Fails with the first report of each log in log_directory that has one."""
    reports = []
    for path in sorted(log_directory.glob("*.log")):
        text = path.read_text(errors="replace")
        if match := REPORT_START.search(text):
            start = text.rfind("\n", 0, match.start()) + 1
            reports.append(f"{path.name} has a sanitizer report:\n{text[start : start + PRINTED_REPORT_BYTES]}")
    assert not reports, "\n".join(reports)
