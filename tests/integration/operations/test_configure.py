"""What `configure` refuses in site.toml."""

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
