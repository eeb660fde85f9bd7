"""The manual quotes messages that the product still prints, and its links lead somewhere."""

import re
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[1]
PAGES = sorted((ROOT / "docs").glob("*.md"))


def test_each_quoted_message_is_in_the_source():
    sources = "".join(path.read_text() for path in (ROOT / "src").rglob("*.?pp"))
    joined = re.sub(r'"\s*\n\s*"', "", sources)  # A long literal is continued on the next line.
    literals = "\n".join(re.findall(r'"((?:[^"\\\n]|\\.)*)"', joined))
    messages = re.findall(r"^> (.+)", (ROOT / "docs/errors.md").read_text(), re.MULTILINE)
    assert messages
    assert [part for message in messages for part in message.split("…") if part.strip() not in literals] == []


def prose_of(page):
    return re.sub(r"^```.*?^```", "", page.read_text(), flags=re.MULTILINE | re.DOTALL)


def anchors_of(page):
    headings = re.findall(r"^#+ (.+)", prose_of(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def leads_somewhere(page, link):
    name, _, anchor = link.partition("#")
    target = page.parent / name if name else page
    return target.exists() and (not anchor or anchor in anchors_of(target))


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
def test_each_link_leads_somewhere(page):
    links = re.findall(r"\]\((?!https?:)([^)\s]+)\)", prose_of(page))
    assert [link for link in links if not leads_somewhere(page, link)] == []
