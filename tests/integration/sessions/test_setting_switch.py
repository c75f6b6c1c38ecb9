"""A session has its own settings and the tenant's defaults, whichever session used its backend before."""

import itertools

import pytest

from support.extensions import build_extensions
from support.protocol_client import ProtocolClient

THRESHOLD = "pg_trgm.similarity_threshold"
LOAD_LIBRARY = "SELECT similarity('a', 'b')"


@pytest.fixture
def open_tenant(shared_cluster, request):
    """Creates a tenant whose backends have loaded no library, and returns a function that connects to it."""

    def create_tenant(settings):
        name = f"tenant-{len(shared_cluster.get_status()['tenants'])}"
        shared_cluster.create_tenant(name, settings={"shared_buffers": "32MB", **settings})
        shared_cluster.query("CREATE EXTENSION pg_trgm", name=name)
        url = shared_cluster.get_url(name, admin=True)

        def connect(**parameters):
            client = ProtocolClient(url, **parameters)
            request.addfinalizer(client.close)
            return client

        return connect

    return create_tenant


def query_every_backend(clients, query):
    """Returns the last value of `query` in concurrent transactions, which need more backends than exist."""
    values = [client.query(f"BEGIN; {query}")[-1][0] for client in clients]
    for client in clients:
        client.query("COMMIT")
    return values


@pytest.mark.parametrize("tenant_value, expected_value", [("0.9", "0.9"), ("7", "0.3")], ids=["valid", "invalid"])
@pytest.mark.parametrize("is_login_option", [False, True], ids=["set", "login"])
def test_placeholder_leaves_the_default_of_a_library(open_tenant, tenant_value, expected_value, is_login_option):
    connect = open_tenant({THRESHOLD: tenant_value})
    tuners = [connect(options=f"-c {THRESHOLD}=0.5" if is_login_option else "") for _ in range(3)]
    if not is_login_option:
        for tuner in tuners:
            tuner.query(f"SET {THRESHOLD} = 0.5")
    readers = [connect() for _ in range(6)]
    query = f"{LOAD_LIBRARY}; SHOW {THRESHOLD}"

    assert query_every_backend(readers, query) == [expected_value] * len(readers)
    assert query_every_backend(tuners, f"SHOW {THRESHOLD}") == ["0.5"] * len(tuners)
    assert query_every_backend(readers, query) == [expected_value] * len(readers)


@pytest.mark.parametrize(
    "name, statement",
    [
        ("pg_trgm.custom", LOAD_LIBRARY),
        ("hnsw.custom", "LOAD 'vector'"),
        ("ivfflat.custom", "LOAD 'vector'"),
        ("auth_delay.custom", "LOAD 'auth_delay'"),
    ],
)
def test_library_of_another_session_keeps_a_parameter_with_its_prefix(open_tenant, name, statement):
    build_extensions()
    connect = open_tenant({})
    owners, loaders = [connect() for _ in range(3)], [connect() for _ in range(6)]
    for owner in owners:
        owner.query(f"SET {name} = 7")
    query_every_backend(loaders, f"{statement}; SELECT 1")

    query = f"SET LOCAL debug_parallel_query = on; SELECT current_setting('{name}', true)"
    assert query_every_backend(owners, query) == ["7"] * len(owners)
    owners[0].query(
        f"CREATE FUNCTION read_value() RETURNS text PARALLEL SAFE SET {name} = 8 RETURN current_setting('{name}')"
    )
    assert query_every_backend(owners, "SET LOCAL debug_parallel_query = on; SELECT read_value()") == ["8"] * 3
    # Its own first use of the library removes the parameter.
    assert query_every_backend(owners, f"{statement}; SELECT current_setting('{name}', true)") == [None] * 3


def test_escaped_application_name_is_restored_whole_and_silently(open_tenant):
    connect = open_tenant({})
    client, other_client = connect(application_name="Склад клиента"), connect()
    reported_name = client.pgconn.parameter_status(b"application_name").decode()
    assert len(reported_name) > 63

    for _ in range(6):
        other_client.query("SELECT")
        messages = client.execute("SHOW application_name")
        assert [message[0] for message in messages] == ["T", "D", "C", "Z"]
        assert messages[1] == ("D", reported_name)


@pytest.mark.parametrize("tenant_value", ["off", "on"])
def test_settings_that_exclude_each_other_follow_their_sessions(open_tenant, tenant_value):
    connect = open_tenant({"log_statement_stats": tenant_value})
    # The login options and statements of each session, with its values of the two settings.
    histories = [
        ("", "SELECT", (tenant_value, "off")),
        ("", "SET log_statement_stats = on", ("on", "off")),
        ("", "SET log_statement_stats = off; SET log_parser_stats = on", ("off", "on")),
        ("-c log_statement_stats=off -c log_parser_stats=on", "SELECT", ("off", "on")),
        ("-c log_statement_stats=on", "SET log_statement_stats = off; SET log_parser_stats = on", ("off", "on")),
    ]
    sessions = []
    for options, statement, values in histories:
        sessions.append((connect(options=options), values))
        sessions[-1][0].query(statement)

    for client, values in itertools.chain.from_iterable(itertools.permutations(sessions, 2)):
        assert client.query("SHOW log_statement_stats; SHOW log_parser_stats") == [(value,) for value in values]
