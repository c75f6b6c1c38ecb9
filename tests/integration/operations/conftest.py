"""The fixture of the backup tests."""

import pytest

from support.cluster_logs import keep_logs
from support.second_bucket import SecondBucket


@pytest.fixture
def bucket(tmp_path):
    """A second bucket, whose cluster can also serve as a second site."""
    bucket = SecondBucket(tmp_path / "bucket")
    try:
        with keep_logs(bucket):
            bucket.start()
            yield bucket
    finally:
        bucket.destroy()
