baton_add_library(sql_client DEPENDS baton_common libpq)
