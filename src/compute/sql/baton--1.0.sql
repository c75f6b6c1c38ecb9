\echo Use "CREATE EXTENSION baton" to load this file. \quit

CREATE SCHEMA baton;
GRANT USAGE ON SCHEMA baton TO PUBLIC;

CREATE FUNCTION baton.get_storage_statistics(OUT name text, OUT value bigint) RETURNS SETOF record
  AS 'MODULE_PATHNAME', 'baton_get_storage_statistics' LANGUAGE C STRICT VOLATILE PARALLEL SAFE;

-- Only the functions below access this table, through the heap and index methods.
CREATE TABLE baton.tokens (
    token text STORAGE PLAIN COLLATE "C" PRIMARY KEY,
    is_committed boolean NOT NULL,
    resolved_at timestamptz NOT NULL
);

-- Not STRICT: a null argument must raise an error instead of silently skipping the call.
CREATE FUNCTION baton.tag_transaction(token text) RETURNS void
    AS 'MODULE_PATHNAME', 'baton_tag_transaction' LANGUAGE C;
CREATE FUNCTION baton.get_outcome(token text) RETURNS text
    AS 'MODULE_PATHNAME', 'baton_get_outcome' LANGUAGE C;
CREATE FUNCTION baton.purge_tokens(older_than interval) RETURNS bigint
    AS 'MODULE_PATHNAME', 'baton_purge_tokens' LANGUAGE C;
CREATE FUNCTION baton.wait_for_lsn(lsn pg_lsn) RETURNS void
    AS 'MODULE_PATHNAME', 'baton_wait_for_lsn' LANGUAGE C;

CREATE FUNCTION baton.get_session_lsn() RETURNS pg_lsn
    AS 'MODULE_PATHNAME', 'baton_get_session_lsn' LANGUAGE C PARALLEL SAFE;
CREATE FUNCTION baton.get_term() RETURNS bigint
    AS 'MODULE_PATHNAME', 'baton_get_term' LANGUAGE C STABLE PARALLEL SAFE;
