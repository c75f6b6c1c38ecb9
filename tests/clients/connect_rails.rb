require "active_record"
require "pg"

ActiveRecord::Base.establish_connection(ARGV[0])
start_time = Time.now
puts "#{ActiveRecord::Base.connection.select_value("SELECT current_database()")} #{Time.now - start_time}"
