#include "compute/session/converted_literals.h"

#include <algorithm>
#include <span>

#include "compute/log/function_properties.h"
#include "compute/session/shareable_statements.h"
#include "compute/session/stored_session.h"

extern "C" {
#include "access/transam.h"
#include "catalog/pg_proc_d.h"
#include "catalog/pg_type.h"
#include "common/hashfn.h"
#include "parser/parse_expr.h"
#include "parser/parse_type.h"
#include "utils/datum.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/reanalysis_hook.h"
#include "utils/typcache.h"
}

// A record is the fingerprint, then a LiteralKey and the output of datumSerialize for each conversion.

namespace baton::compute::session {
namespace {

/// The planner also executes immutable functions, which can convert any number of literals.
constexpr int kMaxPlanRecordBytes = 1 << 20;

struct LiteralKey {
  int32_t location = 0;
  /// InvalidOid stands for the value of transform_null_equals.
  Oid type = InvalidOid;
  int32_t type_modifier = 0;
  /// Of the text, because inlined functions have equal locations, and of the type's layout.
  uint32_t hash = 0;

  friend auto operator<=>(const LiteralKey&, const LiteralKey&) = default;
};

struct RecordedValue {
  LiteralKey key;
  uint32_t index;
  /// In the first value of a key: how many values of that key the analysis has taken.
  uint32_t use_count;
  Datum value;
};

/// The state of one analysis.
struct Recorder {
  /// By key and index.
  std::span<RecordedValue> previous_values;
  int max_record_bytes = INT_MAX;
  MemoryContext memory_context = CurrentMemoryContext;
  StringInfoData record = {};
};

Recorder* active_recorder = nullptr;
uint64_t conversion_count = 0;

/// Lists the literals whose conversion gives the same value for as long as their statement is valid.
bool is_repeatable(Oid type, const char* text) {
  Oid input_function = InvalidOid;
  Oid element_type = InvalidOid;
  getTypeInputInfo(type, &input_function, &element_type);
  switch (input_function) {
    case F_REGCLASSIN:
      // A plan depends on that relation.
      return true;
    case F_INTERVAL_IN:
      // IntervalStyle affects only the meaning of a minus sign.
      return strchr(text, '-') == nullptr;
    case F_ARRAY_IN:
      return element_type != REGCLASSOID && strcasestr(text, "null") == nullptr &&
             is_repeatable(element_type, text);
    default:
      return func_volatile(input_function) == PROVOLATILE_IMMUTABLE;
  }
}

/// Returns whether each input function that converts a literal of `type` is listed.
bool is_shareable_type(Oid type) {
  if (type < FirstUnpinnedObjectId) return true;
  check_stack_depth();
  type = getBaseType(type);
  for (const auto get_inner_type : {get_element_type, get_range_subtype, get_multirange_range}) {
    if (const Oid inner_type = get_inner_type(type); OidIsValid(inner_type))
      return is_shareable_type(inner_type);
  }
  Oid input_function = InvalidOid;
  Oid element_type = InvalidOid;
  getTypeInputInfo(type, &input_function, &element_type);
  return input_function != F_RECORD_IN && is_stateless_input_function(input_function);
}

/// The result changes when DDL makes the earlier values of `type` unreadable.
uint32_t hash_layout(Oid type) {
  check_stack_depth();
  type = getBaseType(type);
  for (const auto get_inner_type : {get_element_type, get_range_subtype, get_multirange_range}) {
    if (const Oid inner_type = get_inner_type(type); OidIsValid(inner_type))
      return hash_combine(type, hash_layout(inner_type));
  }
  uint32_t hash = type;
  if (get_typtype(type) != TYPTYPE_COMPOSITE) return hash;
  TupleDesc columns = lookup_rowtype_tupdesc_copy(type, -1);
  for (int index = 0; index < columns->natts; ++index) {
    const Oid column_type = TupleDescAttr(columns, index)->atttypid;
    hash = hash_combine(hash, OidIsValid(column_type) ? hash_layout(column_type) : 0);
  }
  return hash;
}

std::span<RecordedValue> parse_values(std::string_view record) {
  record.remove_prefix(sizeof(uint64_t));
  auto* values = static_cast<RecordedValue*>(
      palloc_extended(record.size() / sizeof(LiteralKey) * sizeof(RecordedValue), MCXT_ALLOC_HUGE));
  uint32_t count = 0;
  for (EntryReader reader(record); !reader.is_at_end(); ++count) {
    const auto key = reader.read_value<LiteralKey>();
    char* position = const_cast<char*>(reader.get_remaining().data());
    bool is_null = false;
    values[count] = {key, count, 0, datumRestore(&position, &is_null)};
    reader.read_bytes(position - reader.get_remaining().data());
  }
  std::ranges::sort(values, values + count, {},
                    [](const RecordedValue& value) { return std::pair(value.key, value.index); });
  return {values, count};
}

std::optional<Datum> take_value(Recorder& recorder, const LiteralKey& key) {
  const auto values = std::ranges::equal_range(recorder.previous_values, key, {}, &RecordedValue::key);
  if (values.empty() || values.front().use_count == values.size()) return std::nullopt;
  return values[values.front().use_count++].value;
}

void append_conversion(Recorder& recorder, const LiteralKey& key, Datum value, bool is_by_value,
                       int type_length) {
  StringInfoData& record = recorder.record;
  if (record.data == nullptr) {
    const MemoryContext caller_context = MemoryContextSwitchTo(recorder.memory_context);
    initStringInfo(&record);
    appendStringInfoSpaces(&record, sizeof(uint64_t));
    MemoryContextSwitchTo(caller_context);
  }
  if (record.len > recorder.max_record_bytes) return;
  appendBinaryStringInfo(&record, &key, sizeof(key));
  enlargeStringInfo(&record, static_cast<int>(datumEstimateSpace(value, false, is_by_value, type_length)));
  char* position = record.data + record.len;
  datumSerialize(value, false, is_by_value, type_length, &position);
  record.len = static_cast<int>(position - record.data);
}

/// Makes `recorder`, which may be null, the active one while `body` runs.
void run_with_recorder(Recorder* recorder, absl::FunctionRef<void()> body) {
  Recorder* const outer_recorder = std::exchange(active_recorder, recorder);
  PG_TRY();
  body();
  PG_FINALLY();
  active_recorder = outer_recorder;
  PG_END_TRY();
}

Datum convert_literal(const Const* constant, HeapTuple type, char* text) {
  if (!is_shareable_type(constant->consttype)) ++SessionValueCount;
  const bool is_recorded = !is_repeatable(constant->consttype, text);
  conversion_count += is_recorded ? 1 : 0;
  if (!is_recorded || active_recorder == nullptr) return stringTypeDatum(type, text, constant->consttypmod);
  const uint32_t text_hash =
      hash_bytes(reinterpret_cast<unsigned char*>(text), static_cast<int>(strlen(text)));
  const LiteralKey key = {constant->location, constant->consttype, constant->consttypmod,
                          hash_combine(text_hash, hash_layout(constant->consttype))};
  std::optional<Datum> value = take_value(*active_recorder, key);
  if (!value) {
    // A domain's check can analyze other statements, which a recorded value skips.
    run_with_recorder(nullptr, [&] { value = stringTypeDatum(type, text, constant->consttypmod); });
    if (constant->constlen == -1) value = PointerGetDatum(PG_DETOAST_DATUM(*value));
  }
  append_conversion(*active_recorder, key, *value, constant->constbyval, constant->constlen);
  return *value;
}

bool should_transform_null_equals(int location) {
  ++conversion_count;
  if (active_recorder == nullptr) return Transform_null_equals;
  const LiteralKey key = {.location = location};
  const Datum value = take_value(*active_recorder, key).value_or(BoolGetDatum(Transform_null_equals));
  append_conversion(*active_recorder, key, value, /*is_by_value=*/true, sizeof(bool));
  return DatumGetBool(value);
}

}  // namespace

void install_literal_hooks() {
  literal_hook = convert_literal;
  null_equals_hook = should_transform_null_equals;
}

uint64_t get_conversion_count() { return conversion_count; }

RecordedAnalysis analyze_with_record(AnalysisKind kind, std::string_view record, void* input,
                                     absl::FunctionRef<List*(void*)> analyze,
                                     absl::FunctionRef<uint64_t(List*)> get_fingerprint) {
  Recorder recorder;
  if (kind == AnalysisKind::kGenericPlan) recorder.max_record_bytes = kMaxPlanRecordBytes;
  // The analysis can run statements that change the stored records, so `record` is not read afterwards.
  std::optional<uint64_t> previous_fingerprint;
  if (!record.empty()) {
    previous_fingerprint = EntryReader(record).read_value<uint64_t>();
    recorder.previous_values = parse_values(record);
  }
  List* queries = NIL;
  run_with_recorder(&recorder,
                    [&] { queries = analyze(previous_fingerprint ? copyObjectImpl(input) : input); });
  // The increment makes the SessionStamp that encloses this analysis private.
  if (!(kind == AnalysisKind::kStatement ? are_queries_shareable(queries) : are_plans_shareable(queries)))
    ++SessionValueCount;
  if (recorder.record.data == nullptr) return {queries, {}};
  const uint64_t fingerprint = get_fingerprint(queries);
  if (previous_fingerprint.value_or(fingerprint) != fingerprint)
    return analyze_with_record(kind, {}, input, analyze, get_fingerprint);
  memcpy(recorder.record.data, &fingerprint, sizeof(fingerprint));
  return {queries,
          {recorder.record.data, static_cast<size_t>(recorder.record.len)},
          previous_fingerprint.has_value()};
}

uint64_t hash_literal_record(std::string_view record) {
  return record.empty() ? 0 : absl::HashOf(record) | 1;
}

}  // namespace baton::compute::session
