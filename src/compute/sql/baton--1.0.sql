\echo Use "CREATE EXTENSION baton" to load this file. \quit

CREATE SCHEMA baton;
GRANT USAGE ON SCHEMA baton TO PUBLIC;
