#include <absl/strings/ascii.h>

#include "common/version.h"
#include "controller/api/route.h"

namespace baton::controller::api {
namespace {

using google::protobuf::FieldDescriptor;

Json describe_field(const FieldDescriptor& field) {
  if (field.is_map()) return {{"type", "object"}, {"additionalProperties", {{"type", "string"}}}};
  Json schema = {{"type", "integer"}};
  if (field.type() == FieldDescriptor::TYPE_STRING) schema["type"] = "string";
  if (field.type() == FieldDescriptor::TYPE_BOOL) schema["type"] = "boolean";
  return field.is_repeated() ? Json{{"type", "array"}, {"items", schema}} : schema;
}

Json make_content(const Json& schema) { return {{"application/json", {{"schema", schema}}}}; }

Json make_response(const std::string& description, const std::string& schema_name) {
  return {{"description", description},
          {"content", make_content({{"$ref", "#/components/schemas/" + schema_name}})}};
}

Json describe_route(const Route& route) {
  const bool has_body = route.method != "GET" && route.method != "DELETE";
  const bool returns_operation = std::ranges::count(route.argument_names, "wait") > 0;
  Json result = {{"summary", route.summary}, {"x-action", route.action}, {"parameters", Json::array()}};
  const auto add_parameter = [&](const std::string& name, const std::string& location, const Json& schema) {
    result["parameters"].push_back(
        {{"name", name}, {"in", location}, {"required", location == "path"}, {"schema", schema}});
  };
  if (const size_t start = route.path.find('{') + 1; start != 0)
    add_parameter(route.path.substr(start, route.path.find('}') - start), "path", {{"type", "string"}});
  Json properties = Json::object();
  for (const std::string& name : route.argument_names) {
    const Json schema = describe_field(*proto::ApiArguments::descriptor()->FindFieldByName(name));
    if (has_body && name != "wait") {
      properties[name] = schema;
    } else {
      add_parameter(name, "query", schema);
    }
  }
  const google::protobuf::Descriptor& options = *proto::TenantOptions::descriptor();
  for (int index = 0; route.accepts_options && index < options.field_count(); ++index)
    properties[options.field(index)->name()] = describe_field(*options.field(index));
  if (has_body)
    result["requestBody"]["content"] =
        make_content({{"type", "object"}, {"properties", properties}, {"additionalProperties", false}});
  const char* schema_name = std::ranges::count(route.argument_names, "after") > 0 ? "Page" : "Object";
  result["responses"]["200"] = make_response("Success", returns_operation ? "Operation" : schema_name);
  if (route.starts_operation()) {
    add_parameter("Idempotency-Key", "header", {{"type", "string"}});
    result["responses"]["202"] = make_response("The operation is running", "Operation");
  }
  result["responses"]["default"] = make_response("A refusal or a failure", "Failure");
  return result;
}

}  // namespace

Json make_openapi_document() {
  Json document = Json::parse(R"({
    "openapi": "3.1.0",
    "info": {"title": "Baton"},
    "security": [{"token": []}],
    "components": {
      "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
      "schemas": {
        "Object": {"type": "object"},
        "Page": {"type": "object", "required": ["next"], "properties": {"next": {"type": ["string", "null"]}},
                 "additionalProperties": {"type": "array", "items": {"type": "object"}}},
        "Error": {"type": ["object", "null"], "required": ["code", "message"],
                  "properties": {"code": {"type": "string"}, "message": {"type": "string"}}},
        "Failure": {"type": "object", "required": ["error"],
                    "properties": {"error": {"$ref": "#/components/schemas/Error"}}},
        "Operation": {"type": "object", "required": ["id", "kind", "tenant", "state", "is_committed", "error"],
                      "properties": {"id": {"type": "string"}, "kind": {"type": "string"},
                                     "tenant": {"type": "string"}, "is_committed": {"type": "boolean"},
                                     "state": {"enum": ["running", "succeeded", "failed"]},
                                     "error": {"$ref": "#/components/schemas/Error"}}}}}})");
  document["info"]["version"] = get_program_version();
  for (const Route& route : get_routes())
    document["paths"][route.path][absl::AsciiStrToLower(route.method)] = describe_route(route);
  return document;
}

}  // namespace baton::controller::api
