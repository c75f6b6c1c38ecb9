"""Waits for conditions."""

import time


def wait_until(get_result, description, timeout=60, interval=0.05):
    """Returns the first truthy result of get_result, or fails after timeout seconds."""
    deadline = time.monotonic() + timeout
    while not (result := get_result()):
        assert time.monotonic() < deadline, f"timed out after {timeout} s waiting for {description}"
        time.sleep(interval)
    return result
