"""Reads the examples of the manual, and checks its links."""

import re

from support.cluster import REPOSITORY


def list_examples(page):
    """Returns (heading, script) for each shell block."""
    examples, heading = [], ""
    for match in re.finditer(r"^```(\w*)\n(.*?)^```|^#+ ([^\n]*)", (REPOSITORY / page).read_text(), re.M | re.S):
        heading = match[3] or heading
        if match[1] == "sh" and "./baton test" not in match[2]:
            examples.append((heading, match[2]))
    return examples


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", path.read_text(), re.M)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def list_broken_links(directory):
    broken_links = []
    for page in [*directory.glob("*.md"), *directory.glob("docs/**/*.md")]:
        for name, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", page.read_text()):
            target = page.parent / name if name else page
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                broken_links.append(f"{page.relative_to(directory)}: {name}#{anchor}")
    return broken_links
