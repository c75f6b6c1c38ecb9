require "active_record"
require "pg"

# The gem's own connection loop gives up at the first host that times out; that of libpq tries the next one.
PG::Connection.singleton_class.alias_method :new, :sync_connect

ActiveRecord::Base.establish_connection(ARGV[0])
start_time = Time.now
puts "#{ActiveRecord::Base.connection.select_value("SELECT current_database()")} #{Time.now - start_time}"
