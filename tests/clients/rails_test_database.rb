# Does what "rails db:create" and "rails db:drop" do, and prints the name of the database that it has reached.
require "active_record"

tasks = ActiveRecord::Tasks::DatabaseTasks
configuration = ActiveRecord::DatabaseConfigurations::UrlConfig.new("test", "primary", ARGV[0].sub(/\w+$/, "depot_test"))
tasks.create(configuration)
name = ActiveRecord::Base.connection.select_value("SELECT current_database()")
tasks.drop(configuration)
puts name
