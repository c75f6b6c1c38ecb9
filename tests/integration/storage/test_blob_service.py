"""Checks the blob service with an S3 client that Baton does not contain."""

import os
import time

import pytest
from botocore.exceptions import ClientError

from support.control_plane import make_s3_client

BUCKET = "baton"


@pytest.fixture
def s3(shared_cluster):
    return make_s3_client(shared_cluster)


def get_error_code(operation, **arguments):
    with pytest.raises(ClientError) as error:
        operation(**{"Bucket": BUCKET, **arguments})
    return error.value.response["Error"]["Code"]


def put_conditionally(cluster, header, value, **arguments):
    """This version of boto3 has no parameter for the conditions of a PUT."""
    client = make_s3_client(cluster)
    client.meta.events.register(
        "before-sign.s3.PutObject", lambda request, **_: request.headers.add_header(header, value)
    )
    return client.put_object(**{"Bucket": BUCKET, **arguments})["ETag"]


def test_object_round_trip(s3):
    key, content = "boto/a b+c&d=é/%41", os.urandom(3_000_000)
    etag = s3.put_object(Bucket=BUCKET, Key=key, Body=content, ChecksumAlgorithm="SHA256")["ETag"]

    assert s3.get_object(Bucket=BUCKET, Key=key)["Body"].read() == content
    head = s3.head_object(Bucket=BUCKET, Key=key)
    assert (head["ContentLength"], head["ETag"]) == (len(content), etag)
    assert [entry["Key"] for entry in s3.list_objects_v2(Bucket=BUCKET, Prefix="boto/a ")["Contents"]] == [key]

    s3.delete_object(Bucket=BUCKET, Key=key)
    assert get_error_code(s3.get_object, Key=key) == "NoSuchKey"


def test_ranged_get(s3):
    s3.put_object(Bucket=BUCKET, Key="boto/digits", Body=b"0123456789")

    for byte_range, content_range, content in [
        ("2-4", "2-4", b"234"),
        ("8-", "8-9", b"89"),
        ("-3", "7-9", b"789"),
        ("9-99", "9-9", b"9"),
    ]:
        response = s3.get_object(Bucket=BUCKET, Key="boto/digits", Range=f"bytes={byte_range}")
        assert (response["ContentRange"], response["Body"].read()) == (f"bytes {content_range}/10", content)
    assert get_error_code(s3.get_object, Key="boto/digits", Range="bytes=10-") == "InvalidRange"


def test_paged_listing_and_batch_deletion(s3):
    keys = [f"listed/{directory}/{index:02}" for directory in "ab" for index in range(12)]
    for key in keys:
        s3.put_object(Bucket=BUCKET, Key=key, Body=b"")

    pages = list(s3.get_paginator("list_objects_v2").paginate(Bucket=BUCKET, Prefix="listed/", MaxKeys=5))
    assert len(pages) == 5
    assert [entry["Key"] for page in pages for entry in page["Contents"]] == keys
    grouped = s3.list_objects_v2(Bucket=BUCKET, Prefix="listed/", Delimiter="/")
    assert grouped["CommonPrefixes"] == [{"Prefix": "listed/a/"}, {"Prefix": "listed/b/"}]

    result = s3.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": key} for key in [*keys, "listed/missing"]]})
    assert len(result["Deleted"]) == len(keys) + 1
    assert s3.list_objects_v2(Bucket=BUCKET, Prefix="listed/")["KeyCount"] == 0


def test_conditional_put(shared_cluster, s3):
    def get_failure(header, value, key):
        return get_error_code(
            lambda **arguments: put_conditionally(shared_cluster, header, value, **arguments), Key=key
        )

    first_etag = put_conditionally(shared_cluster, "If-None-Match", "*", Key="boto/manifest", Body=b"1")
    put_conditionally(shared_cluster, "If-Match", first_etag, Key="boto/manifest", Body=b"2")

    assert get_failure("If-None-Match", "*", "boto/manifest") == "PreconditionFailed"
    assert get_failure("If-Match", first_etag, "boto/manifest") == "PreconditionFailed"
    assert get_failure("If-Match", first_etag, "boto/missing") == "NoSuchKey"
    assert s3.get_object(Bucket=BUCKET, Key="boto/manifest")["Body"].read() == b"2"


def test_invalid_requests_store_nothing(shared_cluster, s3):
    wrong_secret = make_s3_client(shared_cluster, aws_secret_access_key="wrong")
    wrong_access_key = make_s3_client(shared_cluster, aws_access_key_id="wrong")

    assert get_error_code(wrong_secret.put_object, Key="refused", Body=b"x") == "SignatureDoesNotMatch"
    assert get_error_code(wrong_access_key.put_object, Key="refused", Body=b"x") == "InvalidAccessKeyId"
    assert get_error_code(s3.put_object, Key="refused", Body=b"x", ContentMD5="A" * 22 + "==") == "BadDigest"
    assert get_error_code(s3.put_object, Key="refused", Body=b"x", Bucket="other") == "NoSuchBucket"
    assert get_error_code(s3.put_object, Key="refused" * 50, Body=b"x") == "KeyTooLongError"
    assert get_error_code(s3.create_multipart_upload, Key="refused") == "NotImplemented"
    assert s3.list_objects_v2(Bucket=BUCKET, Prefix="refused")["KeyCount"] == 0


def test_injected_faults_last_until_cleared(shared_cluster, s3):
    shared_cluster.run("blob", "fault", "--outage")
    assert get_error_code(s3.get_object, Key="missing") == "ServiceUnavailable"

    shared_cluster.run("blob", "fault", "--clear", "--error-rate=1", "--latency-ms=200")
    start_time = time.monotonic()
    assert get_error_code(s3.get_object, Key="missing") in ("SlowDown", "InternalError")
    assert time.monotonic() - start_time >= 0.2

    shared_cluster.run("blob", "fault", "--clear")
    assert get_error_code(s3.get_object, Key="missing") == "NoSuchKey"
