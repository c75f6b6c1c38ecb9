"""A request is not repeated once it has called a built-in function whose effect an abort does not undo."""

import re

import psycopg
import pytest

from support.computes import crash_primary, wait_for_event
from support.libpq_requests import read_error, send_query
from support.storage import get_value

# The arguments of a call of each such function. The call may fail.
UNREPEATABLE_CALLS = {
    "lo_export": ["0, ''"],
    "pg_cancel_backend": ["0"],
    "pg_copy_logical_replication_slot": ["'a', 'b'", "'a', 'b', false", "'a', 'b', false, 'c'"],
    "pg_create_logical_replication_slot": ["'', ''"],
    "pg_create_restore_point": ["'a'"],
    "pg_drop_replication_slot": ["'a'"],
    "pg_logical_emit_message": ["false, 'a', ''::text", "false, 'a', ''::bytea"],
    "pg_logical_slot_get_binary_changes": ["'a', NULL, NULL"],
    "pg_logical_slot_get_changes": ["'a', NULL, NULL"],
    "pg_replication_origin_advance": ["'a', '0/1'"],
    "pg_replication_origin_drop": ["'a'"],
    "pg_replication_slot_advance": ["'a', '0/1'"],
    "pg_stat_reset": [""],
    "pg_stat_reset_replication_slot": ["'a'"],
    "pg_stat_reset_shared": [""],
    "pg_stat_reset_single_function_counters": ["0"],
    "pg_stat_reset_single_table_counters": ["0"],
    "pg_stat_reset_slru": [""],
    "pg_stat_reset_subscription_stats": ["NULL"],
    "pg_terminate_backend": ["0"],
    "setval": ["'ticket', 1", "'ticket', 1, false"],
}
# Regular expressions for the names of all other volatile functions, by the reason why a repetition is safe.
REPEATABLE_NAMES = {
    "It only reads, or runs statements that are classified themselves": """
        amvalidate array_(sample|shuffle) bernoulli system (brin|bt|gin|gist|hash|spg)handler heap_tableam_handler
        clock_timestamp timeofday current_query currtid2 currval lastval gen_random_uuid pg_sleep(_for|_until)?
        (cursor|query)_to_xml(schema|_and_xmlschema)? ts_rewrite ts_stat txid_status pg_xact_status
        pg_available_wal_summaries pg_wal_summary_contents pg_(safe_snapshot_)?blocking_pids
        pg_(database_)?collation_actual_version pg_control_(checkpoint|init|recovery|system) pg_current_logfile
        pg_current_wal_(flush_|insert_)?lsn pg_(database|indexes|relation|table|tablespace|total_relation)_size
        pg_get_(backend_memory_contexts|multixact_members|shmem_allocations|wait_events)
        pg_get_wal_(replay_pause_state|resource_managers|summarizer_state) pg_hba_file_rules pg_ident_file_mappings
        pg_is_(in_recovery|wal_replay_paused) pg_isolation_test_session_is_blocked pg_jit_available
        pg_last_(committed_xact|wal_receive_lsn|wal_replay_lsn|xact_replay_timestamp) pg_lock_status
        pg_logical_slot_peek_(binary_)?changes pg_ls_[a-z_]*dir pg_notification_queue_usage
        pg_partition_(ancestors|tree) pg_prepared_xact pg_read_(binary_)?file pg_stat_file pg_sequence_last_value
        pg_replication_origin_(progress|session_is_setup|session_progress) pg_stat_get_[a-z_]+ pg_stat_have_stats
        pg_show_(all_file_settings|replication_origin_status) pg_xact_commit_timestamp(_origin)?""",
    "An abort undoes it": """
        RI_FKey_[a-z_]+ unique_key_recheck suppress_redundant_updates_trigger tsvector_update_trigger(_column)?
        lo_(close|create?|from_bytea|get|import|lseek(64)?|open|put|tell(64)?|truncate(64)?|unlink) loread lowrite
        pg_export_snapshot pg_extension_config_dump pg_import_system_collations pg_notify
        pg_replication_origin_(create|xact_reset|xact_setup)""",
    "It changes only the session, whose state returns to that before the request": """
        pg_(try_)?advisory_(xact_)?lock(_shared)? pg_advisory_unlock(_all|_shared)? random(_normal)? setseed set_config
        pg_replication_origin_session_(reset|setup) pg_stat_(clear_snapshot|force_next_flush)""",
    "A swap may skip values anyway": "nextval pg_nextoid",
    "It is maintenance that changes no later result": """
        brin_(desummarize_range|summarize_new_values|summarize_range) gin_clean_pending_list pg_switch_wal
        pg_log_(backend_memory_contexts|standby_snapshot) pg_reload_conf pg_rotate_logfile
        pg_wal_replay_(pause|resume)""",
    "It always fails on a compute": """
        binary_upgrade_[a-z_]+ pg_backup_(start|stop) pg_(copy|create)_physical_replication_slot pg_promote
        pg_stop_making_pinned_objects pg_sync_replication_slots""",
}
END_SESSION = "SELECT pg_terminate_backend(pg_backend_pid())"


@pytest.fixture(scope="module")
def url(shared_cluster):
    shared_cluster.create_tenant("depot", settings={"wal_level": "logical", "shared_buffers": "32MB"})
    shared_cluster.query("CREATE SEQUENCE ticket", name="depot", admin=True)
    return shared_cluster.get_url("depot", admin=True)


def get_final_sqlstate(url, request, preparation="SELECT"):
    """The proxy reports the end of a session as 08007 exactly if it could not repeat the request."""
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(preparation)
        send_query(connection, f"DO $$ BEGIN {request}; EXCEPTION WHEN OTHERS THEN NULL; END $$; {END_SESSION}")
        while not (result := connection.pgconn.get_result()).error_message:
            pass
        sqlstate = result.error_field(psycopg.pq.DiagnosticField.SQLSTATE).decode()
        connection.close()
        return sqlstate


def test_every_volatile_function_is_classified(shared_cluster):
    rows = shared_cluster.query("SELECT DISTINCT proname FROM pg_proc WHERE provolatile = 'v' AND oid < 10000")
    patterns = " ".join(REPEATABLE_NAMES.values()).split()

    assert {name for (name,) in rows if not re.fullmatch("|".join(patterns), name)} == set(UNREPEATABLE_CALLS)


@pytest.mark.parametrize("name", UNREPEATABLE_CALLS)
def test_call_forbids_the_repetition(url, name):
    for arguments in UNREPEATABLE_CALLS[name]:
        assert get_final_sqlstate(url, f"PERFORM {name}({arguments})") == "08007"


@pytest.mark.parametrize("statement", ["PERFORM nextval('ticket')", "PERFORM setval('ticket', 1) WHERE random() < 0"])
def test_request_without_such_a_call_stays_repeatable(url, statement):
    assert get_final_sqlstate(url, statement) == "57P01"


def test_call_in_an_open_cursor_forbids_the_repetition(url):
    declaration = "BEGIN; DECLARE resets CURSOR FOR SELECT setval('ticket', 1)"

    assert get_final_sqlstate(url, "EXECUTE 'FETCH resets'", declaration) == "08007"


def test_call_in_a_parallel_worker_forbids_the_repetition(url):
    assert get_final_sqlstate(url, "PERFORM pg_cancel_backend(0)", "SET debug_parallel_query = on") == "08007"


@pytest.mark.parametrize("effect", ["setval('number', 1000)", "pg_terminate_backend(0)"])
def test_crash_does_not_repeat_the_call(shared_cluster, effect):
    with shared_cluster.connect(admin=True) as observer:
        observer.execute("DROP SEQUENCE IF EXISTS number; CREATE SEQUENCE number")
        caller = shared_cluster.connect(admin=True)
        term = get_value(observer, "SELECT baton.get_term()")
        send_query(caller, f"DO $$ BEGIN PERFORM {effect}, pg_sleep(600 * (baton.get_term() = {term})::int); END $$")
        wait_for_event(observer, caller, "PgSleep")
        # This commit makes the effect durable.
        observer.execute("SELECT nextval('number'), pg_current_xact_id()")

        crash_primary(shared_cluster)

        assert read_error(caller)[0] == "08007"
        caller.close()
