"""The copy in a second bucket, and its restoration on a new cluster."""

import itertools
import json
import time
from datetime import datetime
from urllib.parse import urlsplit

import psycopg
import pytest

from support.computes import crash_primary
from support.control_plane import make_s3_client
from support.extensions import build_extensions
from support.load import WriteLoad
from support.monitoring import get_http_addresses, list_metric_values
from support.page_store import (
    SMALL_LAYER_OPTIONS,
    create_items,
    get_digest,
    get_timeline,
    list_objects,
    repeat_in_background,
    update_items,
)
from support.pgbench_tables import execute_on
from support.plain_postgres import run_plain_postgres
from support.second_bucket import destroy_site, read_bucket_settings, start_empty_site
from support.storage import get_value, run_amcheck, wipe_compute_and_pageservers
from support.waiting import wait_until

MAX_LOSS_SECONDS = 5


def read_status(cluster):
    return json.loads(cluster.run("backup", "status", "--json", check=False).stdout)


def test_new_cluster_gets_tenants_options_passwords_and_restore_points(cluster, bucket):
    cluster.create_tenant("depot", "--shards=2", "--replicas=1", "--retention=0s", settings={"work_mem": "7MB"})
    cluster.create_tenant("deleted")
    for name in ("main", "depot", "deleted"):
        create_items(cluster, name, 500)
    early_digest, [(early_time,)] = get_digest(cluster, "main"), cluster.query("SELECT clock_timestamp()::text")
    update_items(cluster, "main")
    replaced_digest, [(replaced_time,)] = get_digest(cluster, "main"), cluster.query("SELECT clock_timestamp()::text")
    cluster.run("tenant", "flush", "main")
    cluster.run("tenant", "branch", "main", "branch", "--no-start")
    cluster.run("tenant", "restore", "main", "--at", early_time)
    update_items(cluster, "main")
    expected_digests = {name: get_digest(cluster, name) for name in ("main", "depot", "deleted")}
    cluster.run("tenant", "delete", "deleted")
    password = urlsplit(cluster.get_url("depot")).password
    states = sorted(entry["state"] for entry in bucket.read_report(cluster, "create")["timelines"])
    assert states == ["active"] * 3 + ["deleted", "replaced"]
    assert not any(password.encode() in path.read_bytes() for path in list_objects(bucket, "baton-backup/").values())

    destroy_site(cluster)
    bucket.run_backup(cluster, "verify")
    start_empty_site(cluster)
    assert "another cluster" in bucket.run_backup(cluster, "create", check=False).stderr
    assert "--accept-data-loss" in bucket.run_backup(cluster, "restore", check=False).stderr
    assert cluster.get_status()["tenants"] == []
    bucket.run_backup(cluster, "restore", "--accept-data-loss", "--tenant=depot")
    assert [tenant["name"] for tenant in cluster.get_status()["tenants"]] == ["depot"]
    bucket.run_backup(cluster, "restore", "--accept-data-loss")

    assert urlsplit(cluster.get_url("depot")).password == password
    assert cluster.query("SHOW work_mem", name="depot", replica=True) == [("7MB",)]
    cluster.run("tenant", "undelete", "deleted")
    cluster.run("tenant", "branch", "main", "early", "--at", early_time)
    cluster.run("tenant", "branch", "main", "replaced", "--at", replaced_time)
    expected_digests |= {"branch": replaced_digest, "early": early_digest, "replaced": replaced_digest}
    assert {name: get_digest(cluster, name) for name in expected_digests} == expected_digests

    # A repetition changes nothing, and the new cluster takes the second bucket over.
    update_items(cluster, "depot")
    expected_digest = get_digest(cluster, "depot")
    assert {entry["state"] for entry in bucket.read_report(cluster, "restore")["timelines"]} == {"present"}
    bucket.run_backup(cluster, "create")
    [(lost_xid,)] = cluster.query("SELECT pg_current_xact_id()::text")
    bucket.recover_site(cluster)
    assert get_digest(cluster, "depot") == expected_digest
    cluster.run("tenant", "set", "main", "--reset", "baton.data_lost_after")
    assert cluster.query("SELECT pg_xact_status(%s)", [lost_xid]) == [(None,)]


def test_backup_is_consistent_during_compaction_branches_and_splits(new_cluster, bucket):
    cluster, node_options = new_cluster, {**SMALL_LAYER_OPTIONS, "pageserver.manifest_history_layers": 4}
    node_options["pageserver.manifest_edit_layers"] = 2
    url = cluster.start(node_options=node_options)
    create_items(cluster, "main", 2000)
    step_numbers, finished_steps = itertools.count(1), []

    def change_storage():
        step_number = next(step_numbers)
        update_items(cluster, "main")
        cluster.run("tenant", "flush", "main")
        cluster.run("tenant", "branch", "main", f"branch{step_number}", "--no-start", "--retention=0s")
        cluster.run("tenant", "delete", f"branch{step_number - 2}", "--if-exists")
        if step_number in (3, 6):
            cluster.run("tenant", "split", "main")
        finished_steps.append(step_number)

    # The source deletes objects while a run is still copying them.
    bucket.run("blob", "fault", "--latency-ms=50")
    with WriteLoad(url) as load, repeat_in_background(change_storage):
        wait_until(lambda: len(finished_steps) >= 2, "the first branches")
        for _ in range(2):
            acknowledged_rows = load.acknowledged.copy()
            bucket.run_backup(cluster, "create")
    bucket.run("blob", "fault", "--clear")

    bucket.recover_site(cluster, node_options)
    bucket.run("blob", "fault", "--outage")
    wipe_compute_and_pageservers(cluster, cluster.query("SELECT current_database()")[0][0])
    load.url, load.acknowledged = cluster.get_url(), acknowledged_rows
    load.check_durability()
    for tenant in cluster.get_status()["tenants"]:
        assert cluster.query("SELECT count(*), count(DISTINCT version) FROM item", name=tenant["name"]) == [(2000, 1)]
    run_amcheck(cluster.get_url(admin=True))


def test_damage_on_either_side_is_reported_and_affects_no_other_tenant(cluster, bucket, tmp_path):
    (tmp_path / "own.toml").write_text(read_bucket_settings(cluster))
    assert "own bucket" in cluster.run("backup", "create", "--to", tmp_path / "own.toml", check=False).stderr
    cluster.create_tenant("damaged")
    for name in ("main", "damaged"):
        create_items(cluster, name, 100)
        cluster.run("tenant", "flush", name)
    first_bytes = bucket.read_report(cluster, "create")["transferred_bytes"]
    prefix = f"{get_timeline(cluster, 'damaged')}/shard-0-1/"
    make_s3_client(bucket).delete_object(Bucket="baton", Key=max(list_objects(bucket, f"{prefix}layer-")))
    result = bucket.run_backup(cluster, "verify", check=False)
    assert result.returncode == 1 and "tenant damaged" in result.stderr and "1 of 2" in result.stderr
    assert 0 < bucket.read_report(cluster, "create", "--tenant=damaged")["transferred_bytes"] < first_bytes / 2
    assert len(bucket.read_report(cluster, "verify")["timelines"]) == 2

    update_items(cluster, "main")
    expected_digests = {name: get_digest(cluster, name) for name in ("main", "damaged")}
    make_s3_client(cluster).put_object(Bucket="baton", Key=f"{prefix}manifest", Body=b"damaged")
    result = bucket.run_backup(cluster, "create", check=False)
    assert result.returncode == 1 and "tenant damaged" in result.stderr and "1 of 2" in result.stderr

    destroy_site(cluster)
    start_empty_site(cluster)
    bucket.settings_path.write_text(f'passphrase = "other"\n{read_bucket_settings(bucket)}')
    assert "--new-passwords" in bucket.run_backup(cluster, "restore", "--accept-data-loss", check=False).stderr
    bucket.run_backup(cluster, "restore", "--accept-data-loss", "--new-passwords")
    assert {name: get_digest(cluster, name) for name in expected_digests} == expected_digests


def test_restoration_copies_the_intact_layers_and_stops_at_a_damaged_one(cluster, bucket):
    def restore_backup():
        return bucket.run_backup(cluster, "restore", "--accept-data-loss", check=False)

    def list_layers(site, name):
        return {
            key[key.index(timelines[name]) :]: key for key in list_objects(site, f"{timelines[name]}/shard-0-1/layer-")
        }

    client, timelines = make_s3_client(bucket), {}
    for name in ("repaired", "purged"):
        cluster.create_tenant(name)
        timelines[name] = get_timeline(cluster, name)
        create_items(cluster, name, 100)
        cluster.run("tenant", "flush", name)
    expected_digest = get_digest(cluster, "repaired")
    for _ in range(6):
        cluster.query("CREATE TABLE filler AS TABLE item; DROP TABLE filler", name="purged")
        cluster.run("tenant", "flush", "purged")
    for name in timelines:
        cluster.run("tenant", "delete", name)
    wait_until(
        lambda: sum(entry["is_final"] for entry in bucket.read_report(cluster, "create")["timelines"]) == 2,
        "final copies",
    )
    damaged_keys = {name: max(list_layers(bucket, name).values()) for name in timelines}
    content = client.get_object(Bucket="baton", Key=damaged_keys["repaired"])["Body"].read()
    client.put_object(Bucket="baton", Key=damaged_keys["repaired"], Body=content[:-1])
    client.delete_object(Bucket="baton", Key=damaged_keys["purged"])
    destroy_site(cluster)
    start_empty_site(cluster)

    start_time = time.monotonic()
    assert "is damaged: " in restore_backup().stderr and time.monotonic() < start_time + 30
    assert list_layers(cluster, "purged").keys() == list_layers(bucket, "purged").keys()
    client.put_object(Bucket="baton", Key=damaged_keys["repaired"], Body=content)
    assert "tenant purged is damaged" in restore_backup().stderr
    cluster.run("tenant", "delete", "purged", "--purge")
    cluster.run("tenant", "undelete", "repaired")
    wait_until(
        lambda: bucket.run_backup(cluster, "restore", "--tenant=repaired", check=False).returncode == 0,
        "the end of the restoration",
    )
    bucket.run("blob", "fault", "--outage")
    assert get_digest(cluster, "repaired") == expected_digest


def test_deleted_tenant_moves_to_another_cluster_once_its_trial_copy_is_purged(cluster, bucket):
    cluster.create_tenant("depot")
    bucket.run_backup(cluster, "create")
    bucket.run_backup(bucket, "restore", "--tenant=depot", "--accept-data-loss")
    bucket.run("tenant", "delete", "depot")
    result = bucket.run_backup(bucket, "restore", "--tenant=depot", "--accept-data-loss", check=False)
    assert result.returncode == 1 and "tenant undelete depot" in result.stderr
    bucket.run("tenant", "undelete", "depot")
    [(xid,)] = cluster.query("SELECT pg_current_xact_id()::text", name="depot")
    cluster.run("tenant", "delete", "depot")
    wait_until(lambda: bucket.read_report(cluster, "create")["timelines"][0]["is_final"], "the final copy")
    assert 'another tenant "main"' in bucket.run_backup(bucket, "restore", "--tenant=main", check=False).stderr
    assert "--purge`, which destroys" in bucket.run_backup(bucket, "restore", "--tenant=depot", check=False).stderr
    bucket.run("tenant", "delete", "depot", "--purge")
    wait_until(
        lambda: bucket.run_backup(bucket, "restore", "--tenant=depot", check=False).returncode == 0,
        "the end of the purge",
    )
    rows = bucket.query("SELECT pg_xact_status(%s), baton.get_outcome('unknown')", [xid], name="depot")
    assert rows == [("committed", "aborted")]


def test_lost_transactions_get_no_false_outcome(cluster, bucket):
    def commit_with_token(token):
        return cluster.query("SELECT baton.tag_transaction(%s), pg_current_xact_id()::text", [token])[0][1]

    commit_with_token("copied")
    cluster.query("BEGIN; CREATE TABLE prepared (); PREPARE TRANSACTION 'open'")
    bucket.run_backup(cluster, "create")
    lost_xids = [commit_with_token("lost")]
    consume_xids = "DO $$ BEGIN FOR i IN 1..{} LOOP PERFORM pg_current_xact_id(); ROLLBACK; END LOOP; END $$"
    cluster.query(consume_xids.format(2000))
    lost_xids.append(commit_with_token("beyond the reserved ids"))

    bucket.recover_site(cluster)
    cluster.query(consume_xids.format(3000))
    for statement in ("SELECT", "COMMIT PREPARED 'open'", "TABLE prepared"):
        cluster.query(statement)
        crash_primary(cluster)
    assert cluster.query("TABLE pg_prepared_xacts") == []
    assert cluster.query("SELECT pg_xact_status(unnest(%s::xid8[]))", [lost_xids]) == [(None,), (None,)]
    assert cluster.query("SELECT pg_xact_status(%s)", [commit_with_token("new")]) == [("committed",)]
    assert cluster.query("SELECT baton.get_outcome('copied')") == [("committed",)]
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="is unknown"):
        cluster.query("SELECT baton.get_outcome('lost')")
    cluster.run("tenant", "set", "main", "--reset", "baton.data_lost_after")
    assert cluster.query("SELECT baton.get_outcome('unknown')") == [("aborted",)]


def test_continuous_backup_loses_only_the_last_seconds_of_a_destroyed_site(new_cluster, bucket):
    def read_lags():
        return list_metric_values(addresses, "baton_controller_backup_lag_seconds")

    def insert_rows():
        for name, connection in connections.items():
            row_id = get_value(connection, "INSERT INTO scan SELECT count(*) + 1 FROM scan RETURNING id")
            acknowledgement_times[name][row_id] = time.time()
        time.sleep(0.02)

    cluster = new_cluster
    cluster.start(node_options={"controller.backup_interval": "4s"})
    addresses = [get_http_addresses(cluster)["controller-1"]]
    bucket.run_backup(cluster, "create", "--continuous")
    bucket.run("blob", "fault", "--outage")
    cluster.create_tenant("depot")
    wait_until(lambda: min(read_lags()) > 3, "the lag during the outage")
    cluster.kill_node("controller-1")
    bucket.run("blob", "fault", "--clear")
    cluster.start_node("controller-1")
    # More than a megabyte in a second makes this tenant write WAL objects instead of batches.
    cluster.query("CREATE TABLE bulk AS SELECT generate_series(1, 200000)", name="depot")
    connections = {name: cluster.connect(name) for name in ("main", "depot")}
    acknowledgement_times = {name: {} for name in connections}
    for connection in connections.values():
        connection.execute("CREATE TABLE scan (id bigint PRIMARY KEY)")
    with repeat_in_background(insert_rows):
        first_batch = wait_until(lambda: min(list_objects(bucket, "batches/"), default=None), "a batch")
        cluster.kill_node("pageserver-1")
        wait_until(lambda: first_batch not in list_objects(bucket, "batches/"), "the deletion of the first batch")
        wait_until(lambda: max(read_lags()) < 2, "current streams")
        # The streams need neither of these.
        cluster.kill_node("controller-1")
        cluster.kill_node("blob-1")
        time.sleep(MAX_LOSS_SECONDS + 2)
    destroy_site(cluster)

    start_empty_site(cluster)
    for entry in bucket.read_report(cluster, "restore", "--accept-data-loss", "--no-wait")["timelines"]:
        times = acknowledgement_times.pop(entry["name"])
        [(row_count, max_id)] = cluster.query("SELECT count(*), max(id) FROM scan", name=entry["name"])
        assert row_count == max_id
        assert times[max_id] >= max(times.values()) - MAX_LOSS_SECONDS
        assert datetime.fromisoformat(entry["complete_until"]).timestamp() < times.get(max_id + 1, time.time())
    assert not acknowledgement_times
    wait_until(lambda: read_status(cluster)["unfinished_restoration_count"] == 0, "the end of the restoration")
    bucket.run_backup(cluster, "create", "--continuous")
    cluster.run("backup", "stop")
    assert read_status(cluster)["continuous_bucket"] is None


def test_imported_postgis_database_continues_with_its_jobs_at_the_second_site(cluster, bucket):
    build_extensions()
    with run_plain_postgres("postgres", wal_level="logical", shared_preload_libraries="pg_cron") as source_url:
        execute_on(
            source_url,
            """CREATE EXTENSION postgis; CREATE EXTENSION pg_cron; CREATE EXTENSION pg_partman;
               CREATE TABLE scan (id serial PRIMARY KEY, position geography) PARTITION BY RANGE (id);
               CREATE INDEX ON scan USING gist (position); SELECT create_parent('public.scan', 'id', '10');
               ALTER TABLE template_public_scan REPLICA IDENTITY FULL""",
        )
        cluster.run("tenant", "import", "depot", "--follow", "--from", source_url)
        execute_on(source_url, "INSERT INTO scan (position) SELECT ST_Point(x, 52) FROM generate_series(1, 35) x")
        execute_on(source_url, "SELECT cron.schedule('@yearly', 'SELECT run_maintenance()')")
        cluster.run("tenant", "cutover", "depot", "--from", source_url)
    cluster.run("tenant", "set", "depot", "--reset", "cron.launch_active_jobs")
    bucket.run_backup(cluster, "create", "--continuous")

    bucket.recover_site(cluster)
    assert cluster.get_tenant("depot")["primary"]
    assert cluster.query("SELECT id FROM scan WHERE ST_DWithin(position, 'POINT(13 52)', 9)", name="depot") == [(13,)]
    cluster.query("SELECT cron.alter_job(1, '1 seconds')", name="depot", admin=True)
    wait_until(lambda: cluster.query("SELECT to_regclass('scan_p70')", name="depot")[0][0], "a new partition")
