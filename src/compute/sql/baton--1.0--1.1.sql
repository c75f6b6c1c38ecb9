\echo Use "ALTER EXTENSION baton UPDATE" to load this file. \quit

CREATE FUNCTION baton.list_pinned_sessions(OUT pid int, OUT reasons text, OUT disconnected_by text) RETURNS SETOF record
    AS 'MODULE_PATHNAME', 'baton_list_pinned_sessions' LANGUAGE C;
CREATE VIEW baton.pinned_sessions AS SELECT * FROM baton.list_pinned_sessions();
GRANT SELECT ON baton.pinned_sessions TO PUBLIC;
