"""Each session resolves the name in default_text_search_config with its own search_path."""

from support.storage import get_value

LEXEMES = {"german": "'dog':2 'running':1", "english": "'dog':2 'run':1"}


def test_sessions_of_one_backend_use_their_own_configurations(cluster):
    cluster.create_tenant("notes", settings={"default_text_search_config": "customer_language"})
    with cluster.connect("notes") as first, cluster.connect("notes") as second:
        sessions = dict(zip(LEXEMES, (first, second)))
        for language, session in sessions.items():
            session.execute(f"CREATE SCHEMA {language}; SET search_path = {language}")
            session.execute(f"CREATE TEXT SEARCH CONFIGURATION customer_language (COPY = pg_catalog.{language})")
        for language, session in list(sessions.items()) * 3:
            assert get_value(session, "SELECT to_tsvector('running dogs')::text") == LEXEMES[language]
