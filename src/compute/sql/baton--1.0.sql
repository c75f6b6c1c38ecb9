\echo Use "CREATE EXTENSION baton" to load this file. \quit

CREATE SCHEMA baton;
GRANT USAGE ON SCHEMA baton TO PUBLIC;

CREATE FUNCTION baton.get_storage_statistics(OUT name text, OUT value bigint) RETURNS SETOF record
  AS 'MODULE_PATHNAME', 'baton_get_storage_statistics' LANGUAGE C STRICT VOLATILE PARALLEL SAFE;
