"""Headless Chromium."""

import contextlib
import os
import re
import shutil
import tempfile

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from support.waiting import wait_until

CHROMIUM_FLAGS = [
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--window-size=1360,1000",
]


@contextlib.contextmanager
def open_browser():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    # Chromium reads further roots only from a database in the home directory.
    options.accept_insecure_certs = True
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    with tempfile.TemporaryDirectory(prefix="baton-browser-") as profile_directory:
        # Chromium's sandbox does not start as root.
        for flag in [*CHROMIUM_FLAGS, f"--user-data-dir={profile_directory}"] + ["--no-sandbox"] * (os.geteuid() == 0):
            options.add_argument(flag)
        with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as browser:
            yield browser


def list_texts(browser, selector):
    """Returns the visible text of each element that matches selector, read at one instant."""
    script = "return [...document.querySelectorAll(arguments[0])].map((node) => node.innerText ?? node.textContent)"
    return browser.execute_script(script, selector)


def wait_for_text(browser, selector, pattern):
    wait_until(
        lambda: any(re.search(pattern, text, re.DOTALL) for text in list_texts(browser, selector)),
        f"{pattern} in {selector}",
    )


def save_screenshot(browser, name):
    if output_directory := os.environ.get("BATON_TEST_LOG_DIRECTORY"):
        os.makedirs(output_directory, exist_ok=True)
        browser.save_screenshot(f"{output_directory}/{name}.png")
