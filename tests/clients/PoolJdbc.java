import com.zaxxer.hikari.HikariDataSource;
import java.net.URI;
import java.util.ArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;

public class PoolJdbc {
  private static final AtomicLong nextRowId = new AtomicLong();
  private static volatile boolean shouldStop = false;

  private static Void insertRows(HikariDataSource pool, String table) throws Exception {
    var sql = "INSERT INTO " + table + " VALUES (?, baton.get_term()) RETURNING term";
    for (; !shouldStop; Thread.sleep(2)) {
      long rowId = nextRowId.getAndIncrement();
      try (var connection = pool.getConnection(); var statement = connection.prepareStatement(sql)) {
        statement.setLong(1, rowId);
        var result = statement.executeQuery();
        result.next();
        System.out.println(rowId + " " + result.getLong(1));
      }
    }
    return null;
  }

  public static void main(String[] arguments) throws Exception {
    var url = new URI(arguments[0]);
    var executor = Executors.newCachedThreadPool();
    try (var pool = new HikariDataSource()) {
      pool.setJdbcUrl("jdbc:postgresql://" + url.getHost() + ":" + url.getPort() + url.getPath()
          + "?sslmode=verify-full&sslrootcert=" + arguments[1]);
      pool.setUsername(url.getUserInfo().split(":")[0]);
      pool.setPassword(url.getUserInfo().split(":")[1]);
      pool.setMaximumPoolSize(4);
      var workers = new ArrayList<Future<Void>>();
      for (int index = 0; index < 4; index++) workers.add(executor.submit(() -> insertRows(pool, arguments[2])));
      System.in.readAllBytes();
      shouldStop = true;
      for (var worker : workers) worker.get();
    } finally {
      executor.shutdown();
    }
  }
}
