"""What `configure` refuses in site.toml and in its arguments."""

import pytest

from support.cluster import BATON, run_program

SITE = {
    "object_store.endpoint": "'https://127.0.0.1:1/'",
    "object_store.bucket": "'baton'",
    "object_store.access_key": "'key'",
    "object_store.secret_key": "'key'",
    "catalog_peers": "['127.0.0.1:2']",
}


@pytest.mark.parametrize(
    "key, value",
    [
        ("log-level", "'debug'"),
        ("object_store.endpoint", "'https://127.0.0.1:1/storage/v1/s3'"),
        ("object_store.bucket", "'s3://baton'"),
        ("catalog_peers", "['127.0.0.1']"),
    ],
)
def test_invalid_setting_is_named_and_writes_no_file(tmp_path, key, value):
    def configure_keeper(settings):
        (tmp_path / "site.toml").write_text("".join(f"{name} = {text}\n" for name, text in settings.items()))
        arguments = ["configure", "keeper", "--host=127.0.0.1", f"--data-dir={tmp_path / 'data'}"]
        return run_program(BATON, "--dir", tmp_path, *arguments, check=False)

    run_program(BATON, "--dir", tmp_path, "credentials", "--proxy-host=localhost", "--etcd=https://127.0.0.1:3")
    result = configure_keeper({**SITE, key: value})
    assert result.returncode == 1 and key in result.stderr, result.stderr
    assert not (tmp_path / "keeper.toml").exists()
    assert configure_keeper(SITE).returncode == 0


def configure_etcd(directory, url, *arguments):
    run_program(BATON, "--dir", directory, "credentials", "--proxy-host=localhost", f"--etcd={url}")
    (directory / "site.toml").touch()
    arguments = ["configure", "etcd", f"--data-dir={directory / 'data'}", *arguments]
    return run_program(BATON, "--dir", directory, *arguments, check=False)


@pytest.mark.parametrize(
    "arguments, expected_url",
    [(["--host=M1.test"], "https://M1.test:6435"), (["--host=m1.test", "--base-port=7000"], "https://m1.test:7003")],
)
def test_etcd_member_that_the_urls_lack_is_refused(tmp_path, arguments, expected_url):
    result = configure_etcd(tmp_path, "https://m1.test:6434", *arguments)
    assert result.returncode == 1 and expected_url in result.stderr, result.stderr
    assert not (tmp_path / "etcd.toml").exists()


def test_etcd_url_may_end_with_a_slash(tmp_path):
    result = configure_etcd(tmp_path, "https://m1.test:6434/", "--host=m1.test")
    assert result.returncode == 0, result.stderr
    assert "etcd-m1-test=https://m1.test:6435" in (tmp_path / "etcd.toml").read_text()
