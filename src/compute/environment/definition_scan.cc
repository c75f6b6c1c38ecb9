#include "compute/environment/definition_scan.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <clocale>

#include "compute/environment/catalog_rows.h"

extern "C" {
#include "catalog/pg_amproc.h"
#include "catalog/pg_language.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_type.h"
#include "nodes/nodeFuncs.h"
#include "parser/scansup.h"
#include "utils/array.h"
#include "utils/catcache.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"
}

namespace baton::compute {
namespace {

using environment::add_time_zone_rules;
using environment::kAllTimeZones;
using environment::Resources;

/// No function of these libraries reads a time zone, or classifies characters except through a collation.
constexpr std::string_view kIndependentLibraries[] = {
    "_int",   "bloom", "btree_gin", "btree_gist", "citext", "cube",      "earthdistance", "fuzzystrmatch",
    "hstore", "isn",   "pgcrypto",  "postgis-3",  "seg",    "uuid-ossp", "vector"};
/// These use LC_CTYPE, but no time zone.
constexpr std::string_view kTextLibraries[] = {"ltree", "pg_trgm", "unaccent"};
/// In the source of a function, these words can pass any string as a zone without an immutable conversion.
constexpr std::string_view kTimeZoneWords[] = {"execute", "make_timestamptz", "set_config", "timestamptz",
                                               "timetz"};

void add_character_classes(Resources& resources) {
  environment::add_character_classes(setlocale(LC_CTYPE, nullptr), resources);
}

bool is_text_search_type(Oid type) {
  return type == TSVECTOROID || type == TSQUERYOID || type == REGCONFIGOID || type == REGDICTIONARYOID;
}

bool has_time_zone(Oid type) { return type == TIMESTAMPTZOID || type == TIMETZOID; }

std::span<const Oid> get_argument_types(const FormData_pg_proc& function) {
  return {&function.proargtypes.values[0], static_cast<size_t>(function.pronargs)};
}

bool has_type(const FormData_pg_proc& function, bool (*matches_type)(Oid)) {
  return matches_type(function.prorettype) || std::ranges::any_of(get_argument_types(function), matches_type);
}

/// Returns the index of the argument of a built-in function that can name a zone, or -1.
int find_zone_argument(const FormData_pg_proc& function) {
  if (function.oid == F_TIMESTAMPTZ_IN || function.oid == F_TIMETZ_IN) return 0;
  const std::string_view name = NameStr(function.proname);
  // The text arguments of the other stable functions are units and formats.
  if (!has_type(function, has_time_zone) ||
      (function.provolatile != PROVOLATILE_IMMUTABLE && name != "timezone" && name != "make_timestamptz"))
    return -1;
  int index = function.pronargs - 1;
  while (index >= 0 && get_argument_types(function)[index] != TEXTOID) --index;
  return index;
}

const char* get_zone_name(const Node* call, int argument_index) {
  if (call == nullptr || !IsA(call, FuncExpr)) return kAllTimeZones;
  const List* arguments = reinterpret_cast<const FuncExpr*>(call)->args;
  if (argument_index >= list_length(arguments)) return kAllTimeZones;
  const auto* argument = static_cast<const Const*>(list_nth(arguments, argument_index));
  if (!IsA(argument, Const)) return kAllTimeZones;
  return argument->constisnull ? "" : TextDatumGetCString(argument->constvalue);
}

bool is_word_character(char character) {
  return absl::ascii_isalnum(character) || character == '_' || IS_HIGHBIT_SET(character);
}

/// Follows the calls of one definition. It has no destructor, so errors may unwind it.
class CallScanner {
 public:
  explicit CallScanner(Resources& resources) : resources_(resources) {}

  static bool scan_node(Node* node, void* context) {
    if (node == nullptr) return false;
    if (IsA(node, Query))
      return query_tree_walker_impl(reinterpret_cast<Query*>(node), scan_node, context, 0);
    using Call = std::pair<CallScanner*, Node*>;
    Call call = {static_cast<CallScanner*>(context), node};
    const auto scan_call = [](Oid function, void* argument) {
      const auto [scanner, call_node] = *static_cast<Call*>(argument);
      scanner->scan_function(function, call_node);
      return false;
    };
    check_functions_in_node(node, scan_call, &call);
    return expression_tree_walker_impl(node, scan_node, context);
  }

  /// `call` is null if the arguments are unknown.
  void scan_function(Oid function_id, const Node* call) {
    check_stack_depth();
    HeapTuple tuple = SearchSysCache1(PROCOID, ObjectIdGetDatum(function_id));
    if (tuple == nullptr) return;
    const auto& function = *reinterpret_cast<Form_pg_proc>(GETSTRUCT(tuple));
    // Only a constraint can call a mutable function directly, and the planner then ignores the constraint.
    if (body_depth_ > 0 || call == nullptr || function.provolatile == PROVOLATILE_IMMUTABLE) {
      if (function_id < FirstNormalObjectId || function.prolang == INTERNALlanguageId) {
        scan_built_in_function(function, call);
      } else if (!list_member_oid(visited_functions_, function_id)) {
        visited_functions_ = lappend_oid(visited_functions_, function_id);
        ++body_depth_;
        scan_body(tuple, function.prolang);
        --body_depth_;
      }
    }
    ReleaseSysCache(tuple);
  }

 private:
  /// Outside text search, built-in functions classify characters through a collation, which has its own
  /// entry.
  void scan_built_in_function(const FormData_pg_proc& function, const Node* call) {
    if (has_type(function, is_text_search_type) ||
        std::string_view(NameStr(function.proname)).starts_with("ts_"))
      add_character_classes(resources_);
    if (const int index = find_zone_argument(function); index >= 0) {
      const bool is_name = get_argument_types(function)[index] == TEXTOID;
      add_time_zone_rules(is_name ? get_zone_name(call, index) : kAllTimeZones, resources_);
    }
  }

  void scan_body(HeapTuple function, Oid language) {
    const auto get_value = [&](AttrNumber column) {
      bool is_null = false;
      const Datum value = SysCacheGetAttr(PROCOID, function, column, &is_null);
      return is_null ? 0 : value;
    };
    if (const Datum settings = get_value(Anum_pg_proc_proconfig); settings != 0) scan_settings(settings);
    if (const Datum tree = get_value(Anum_pg_proc_prosqlbody); tree != 0) {
      scan_node(static_cast<Node*>(stringToNode(TextDatumGetCString(tree))), this);
    } else if (language == SQLlanguageId || strcmp(get_language_name(language, false), "plpgsql") == 0) {
      scan_source(TextDatumGetCString(get_value(Anum_pg_proc_prosrc)));
    } else {
      scan_library(language == ClanguageId ? TextDatumGetCString(get_value(Anum_pg_proc_probin)) : "");
    }
  }

  void scan_settings(Datum settings) {
    List* names = NIL;
    List* values = NIL;
    TransformGUCArray(DatumGetArrayTypeP(settings), &names, &values);
    for (int index = 0; index < list_length(names); ++index) {
      if (pg_strcasecmp(static_cast<const char*>(list_nth(names, index)), "timezone") == 0)
        add_time_zone_rules(static_cast<const char*>(list_nth(values, index)), resources_);
    }
  }

  void scan_library(std::string_view name) {
    if (name.starts_with("$libdir/")) name.remove_prefix(strlen("$libdir/"));
    if (std::ranges::count(kIndependentLibraries, name) > 0) return;
    add_character_classes(resources_);
    if (std::ranges::count(kTextLibraries, name) == 0) add_time_zone_rules(kAllTimeZones, resources_);
  }

  /// Names are resolved only at run time, so each word counts as a call of all functions with that name.
  void scan_source(const char* source) {
    add_character_classes(resources_);
    std::array<std::string_view, 2> previous_words;
    for (const char* position = source; *position != '\0';) {
      const char* end = position;
      while (is_word_character(*end)) ++end;
      if (end == position) {
        if (*position++ == '"') scan_functions_named(pnstrdup(position, strcspn(position, "\"")));
        continue;
      }
      char* word = downcase_truncate_identifier(position, static_cast<int>(end - position), /*warn=*/false);
      if (strcmp(word, "zone") == 0 && previous_words[1] == "time" && previous_words[0] != "without") {
        const char* operand = end + strspn(end, " \t\r\n");
        const bool is_constant = previous_words[0] == "at" && *operand++ == '\'';
        add_time_zone_rules(is_constant ? std::string_view(operand, strcspn(operand, "'")) : kAllTimeZones,
                            resources_);
      }
      if (std::ranges::count(kTimeZoneWords, word) > 0) add_time_zone_rules(kAllTimeZones, resources_);
      scan_functions_named(word);
      previous_words = {previous_words[1], word};
      position = end;
    }
  }

  void scan_functions_named(char* name) {
    truncate_identifier(name, static_cast<int>(strlen(name)), /*warn=*/false);
    CatCList* functions = SearchSysCacheList1(PROCNAMEARGSNSP, CStringGetDatum(name));
    for (int index = 0; index < functions->n_members; ++index)
      scan_function(reinterpret_cast<Form_pg_proc>(GETSTRUCT(&functions->members[index]->tuple))->oid,
                    nullptr);
    ReleaseSysCacheList(functions);
  }

  Resources& resources_;
  List* visited_functions_ = NIL;
  int body_depth_ = 0;
};

}  // namespace

void scan_expression(const char* expression, Resources& resources) {
  CallScanner scanner(resources);
  if (*expression != '\0') CallScanner::scan_node(static_cast<Node*>(stringToNode(expression)), &scanner);
}

void scan_operator_class(uint32_t operator_class, Resources& resources) {
  Oid family = InvalidOid;
  Oid input_type = InvalidOid;
  if (operator_class < FirstNormalObjectId ||
      !get_opclass_opfamily_and_input_type(operator_class, &family, &input_type))
    return;
  CallScanner scanner(resources);
  visit_rows(AccessMethodProcedureRelationId, AccessMethodProcedureIndexId,
             std::array{match_oid(Anum_pg_amproc_amprocfamily, family)},
             [&](Row row) { scanner.scan_function(row.get_oid(Anum_pg_amproc_amproc), nullptr); });
}

void scan_column_type(uint32_t type, Resources& resources) {
  // A trigger or the application has parsed the stored words, and queries must be parsed alike.
  if (type == TSVECTOROID || type == TSQUERYOID) add_character_classes(resources);
}

}  // namespace baton::compute
