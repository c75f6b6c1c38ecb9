"""Separates the expected failure of an open bug from a failure of its test's set-up."""

import contextlib

import psycopg
import pytest


class BugOccurred(Exception):
    pass


def mark_open_bug(is_timing_dependent=False):
    return pytest.mark.xfail(raises=BugOccurred, strict=not is_timing_dependent, reason="an open bug")


@contextlib.contextmanager
def expect_bug():
    try:
        yield
    except (AssertionError, psycopg.Error) as error:
        raise BugOccurred(error) from error
