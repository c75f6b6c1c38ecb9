"""The relocatable build and the Debian package."""

import tempfile
from pathlib import Path

import support.cluster
from support.cluster import REPOSITORY, run_program
from support.demo import check_demo
from support.manual import list_broken_links
from support.workload import run_parcel_workload


def test_installed_package_runs_the_main_job_without_the_checkout(new_cluster, monkeypatch):
    with tempfile.TemporaryDirectory() as private_directory:
        output_directory = Path(private_directory)
        _, tarball, package = run_program(REPOSITORY / "baton", "package", output_directory).stdout.split()
        assert "baton/bin/baton" in run_program("tar", "-tf", tarball).stdout.split()
        run_program("dpkg-deb", "--extract", package, output_directory / "root")
        unit_directory = output_directory / "root/lib/systemd/system"
        assert "User=baton" in (unit_directory / "baton@.service").read_text().split()
        assert "User=baton-agent" in (unit_directory / "baton@agent.service.d/user.conf").read_text().split()
        manual_directory = output_directory / "root/opt/baton/share"
        assert (manual_directory / "CHANGELOG.md").exists() and any((manual_directory / "examples").iterdir())
        assert list_broken_links(manual_directory) == []
        monkeypatch.setattr(support.cluster, "BATON", output_directory / "root/opt/baton/bin/baton")

        try:
            url = new_cluster.start()
            assert run_parcel_workload(url, parcel_count=20_000, seconds=2, load=True)["correct"]
            for pid in (new_cluster.get_node("keeper-1")["pid"], new_cluster.get_tenant()["primary"]["pid"]):
                mapped_files = Path(f"/proc/{pid}/maps").read_text()
                assert str(REPOSITORY) not in mapped_files
                assert "-linux-gnu/libprotobuf" not in mapped_files
        finally:
            new_cluster.stop()
        check_demo(new_cluster, output_directory)
