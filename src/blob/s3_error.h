#pragma once

#include <pugixml.hpp>
#include <string>

#include "common/status.h"
#include "http/message.h"

namespace baton::blob {

/// Returns a status that carries an S3 error code, such as NoSuchKey, and its HTTP status.
Status make_s3_error(int http_status, const std::string& code, const std::string& message);

/// Renders `error` as S3 does. A status without an S3 error code is mapped by its own code.
http::Response make_error_response(const Status& error);

http::Response make_xml_response(const pugi::xml_document& document, int http_status = 200);
void append_text(pugi::xml_node parent, const char* name, const std::string& text);

}  // namespace baton::blob
