#include "compute/session/statement_definition.h"

#include "compute/session/stored_session.h"

extern "C" {
#include "parser/analyze.h"
#include "parser/parser.h"
#include "tcop/tcopprot.h"
#include "tcop/utility.h"
#include "utils/builtins.h"
#include "utils/plancache.h"
}

namespace baton::compute::session {
namespace {

constexpr int32_t kNoResult = -1;

struct [[gnu::packed]] DefinitionHeader {
  StatementOrigin origin;
  /// Separates statements whose plans would invalidate each other.
  uint64_t environment_hash;
  /// The offset of a PREPARE in its text, which can hold several statements.
  int32_t location;
  int32_t parameter_count;
  int32_t column_count;
};

/// The column's name follows.
struct [[gnu::packed]] ResultColumn {
  Oid type;
  int32_t type_modifier;
  Oid collation;
  int16_t length;
  bool is_by_value;
  char alignment;
  char storage;
};

uint64_t hash_environment(const CachedPlanSource& source) {
  if (source.search_path == nullptr) return 0;
  const uint64_t hash = source.stamp.environment_hash;
  return hash != 0 ? hash : absl::HashOf(PooledSessionId, GetCurrentStatementStartTimestamp());
}

/// Parses text that has been accepted before, without repeating the parser's warnings.
List* parse_text(const char* text, bool has_standard_strings) {
  const bool previous_standard_strings = std::exchange(standard_conforming_strings, has_standard_strings);
  const bool previous_warning = std::exchange(escape_string_warning, false);
  const int previous_backslash_quote = std::exchange(backslash_quote, BACKSLASH_QUOTE_ON);
  const int previous_min_messages = std::exchange(client_min_messages, ERROR);
  List* volatile statements = NIL;
  PG_TRY();
  {
    statements = raw_parser(text, RAW_PARSE_DEFAULT);
  }
  PG_FINALLY();
  {
    standard_conforming_strings = previous_standard_strings;
    escape_string_warning = previous_warning;
    backslash_quote = previous_backslash_quote;
    client_min_messages = previous_min_messages;
  }
  PG_END_TRY();
  return statements;
}

/// Returns null for an empty statement.
RawStmt* parse_statement(const char* text, const DefinitionHeader& header) {
  const List* statements = parse_text(text, header.origin.has_standard_strings);
  if (!header.origin.is_from_sql) return statements != NIL ? linitial_node(RawStmt, statements) : nullptr;
  for (int index = 0; index < list_length(statements); ++index) {
    RawStmt* statement = list_nth_node(RawStmt, statements, index);
    if (statement->stmt_location != header.location || !IsA(statement->stmt, PrepareStmt)) continue;
    statement->stmt = castNode(PrepareStmt, statement->stmt)->query;
    return statement;
  }
  ereport(ERROR, errmsg("cannot restore a prepared statement: its text has no PREPARE at offset %d",
                        header.location));
}

TupleDesc read_result_type(EntryReader& reader, int column_count) {
  if (column_count == kNoResult) return nullptr;
  TupleDesc descriptor = CreateTemplateTupleDesc(column_count);
  for (int index = 0; index < column_count; ++index) {
    const auto column = reader.read_value<ResultColumn>();
    Form_pg_attribute attribute = TupleDescAttr(descriptor, index);
    *attribute = {.atttypid = column.type,
                  .attlen = column.length,
                  .attnum = static_cast<int16>(index + 1),
                  .attcacheoff = -1,
                  .atttypmod = column.type_modifier,
                  .attbyval = column.is_by_value,
                  .attalign = column.alignment,
                  .attstorage = column.storage,
                  .attislocal = true,
                  .attcollation = column.collation};
    namestrcpy(&attribute->attname, reader.read_text());
  }
  return descriptor;
}

}  // namespace

void append_statement_definition(std::string& output, const CachedPlanSource& source,
                                 StatementOrigin origin) {
  const DefinitionHeader header = {
      .origin = origin,
      .environment_hash = hash_environment(source),
      .location = source.raw_parse_tree != nullptr ? source.raw_parse_tree->stmt_location : 0,
      .parameter_count = source.num_params,
      .column_count = source.resultDesc != nullptr ? source.resultDesc->natts : kNoResult};
  append_value(output, header);
  append_text(output, source.query_string);
  for (int index = 0; index < source.num_params; ++index) append_value(output, source.param_types[index]);
  for (int index = 0; index < header.column_count; ++index) {
    const FormData_pg_attribute& column = *TupleDescAttr(source.resultDesc, index);
    append_value(output, ResultColumn{column.atttypid, column.atttypmod, column.attcollation, column.attlen,
                                      column.attbyval, column.attalign, column.attstorage});
    append_text(output, NameStr(column.attname));
  }
}

StatementOrigin get_statement_origin(std::string_view definition) {
  return EntryReader(definition).read_value<DefinitionHeader>().origin;
}

std::string_view get_statement_text(std::string_view definition) {
  if (definition.size() < sizeof(DefinitionHeader)) return {};
  definition.remove_prefix(sizeof(DefinitionHeader));
  return definition.substr(0, definition.find('\0'));
}

size_t get_definition_size(std::string_view bytes) {
  EntryReader reader(bytes);
  const auto header = reader.read_value<DefinitionHeader>();
  reader.read_text();
  reader.read_bytes(header.parameter_count * sizeof(Oid));
  for (int index = 0; index < header.column_count; ++index) {
    reader.read_value<ResultColumn>();
    reader.read_text();
  }
  return bytes.size() - reader.get_remaining().size();
}

CachedPlanSource* rebuild_statement(std::string_view definition) {
  EntryReader reader(definition);
  const auto header = reader.read_value<DefinitionHeader>();
  const char* text = reader.read_text();
  Oid* parameter_types = palloc_array(Oid, header.parameter_count);
  for (int index = 0; index < header.parameter_count; ++index)
    parameter_types[index] = reader.read_value<Oid>();

  RawStmt* statement = parse_statement(text, header);
  CachedPlanSource* source = CreateCachedPlan(
      statement, text, statement != nullptr ? CreateCommandTag(statement->stmt) : CMDTAG_UNKNOWN);
  if (statement == nullptr || !stmt_requires_parse_analysis(statement)) {
    // PostgreSQL never analyzes these again. The analysis only wraps the parse tree.
    const List* queries = statement == nullptr
                              ? NIL
                              : pg_analyze_and_rewrite_fixedparams(statement, text, parameter_types,
                                                                   header.parameter_count, nullptr);
    const MemoryContext caller_context = MemoryContextSwitchTo(source->context);
    source->query_list = static_cast<List*>(copyObjectImpl(queries));
    MemoryContextSwitchTo(caller_context);
    source->is_valid = true;
  }

  const MemoryContext caller_context = MemoryContextSwitchTo(source->context);
  source->param_types = palloc_array(Oid, header.parameter_count);
  std::copy_n(parameter_types, header.parameter_count, source->param_types);
  source->num_params = header.parameter_count;
  source->resultDesc = read_result_type(reader, header.column_count);
  source->cursor_options = CURSOR_OPT_PARALLEL_OK;
  source->fixed_result = true;
  source->is_complete = true;
  source->stamp.owner_id = 0;
  MemoryContextSwitchTo(caller_context);
  return source;
}

}  // namespace baton::compute::session
