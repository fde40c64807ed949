import java.sql.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.*;

/** A billing run in H2: each of 8 threads loads a region's calls, rates them and makes invoices. */
public class Billing {
  static final int REGIONS = 8, CALLS = 800_000, ACCOUNTS = 50_000, TARIFFS = 500, BATCH = 1000;

  static int skewed(SplittableRandom random, int count) {
    return (int) (Math.pow(random.nextDouble(), 3) * count);
  }

  static void load(Connection db, SplittableRandom random, int calls, int accounts)
      throws SQLException {
    db.createStatement().execute("""
        CREATE TABLE tariff (id INT PRIMARY KEY, cents INT) AS
          SELECT x, 1 + MOD(x * 7, 40) FROM SYSTEM_RANGE(0, %d);
        CREATE TABLE calls (id BIGINT PRIMARY KEY, account INT, tariff INT, started BIGINT,
                            seconds INT, callee VARCHAR, route VARCHAR, charge BIGINT);
        CREATE INDEX ON calls (account)""".formatted(TARIFFS));
    var insert = db.prepareStatement("INSERT INTO calls VALUES (?, ?, ?, ?, ?, ?, ?, NULL)");
    var route = new byte[90];
    for (int id = 1; id <= calls; id++) {
      random.nextBytes(route);
      insert.setLong(1, id);
      insert.setInt(2, skewed(random, accounts));
      insert.setInt(3, skewed(random, TARIFFS));
      insert.setLong(4, 3L * id + random.nextInt(600));
      insert.setInt(5, 1 + skewed(random, 3600));
      insert.setString(6, "+44" + (1_000_000_000 + skewed(random, 100_000_000)));
      insert.setString(7, Base64.getEncoder().encodeToString(route));
      insert.addBatch();
      if (id % BATCH == 0) {
        insert.executeBatch();
        db.commit();
      }
    }
  }

  static long digestOf(ResultSet rows, long digest) throws SQLException {
    int columns = rows.getMetaData().getColumnCount();
    while (rows.next()) {
      for (int i = 1; i <= columns; i++) digest = digest * 31 + Objects.hashCode(rows.getObject(i));
    }
    return digest;
  }

  static long region(long seed, int percent) throws SQLException {
    int calls = CALLS / 100 * percent, accounts = ACCOUNTS / 100 * percent;
    var db = DriverManager.getConnection("jdbc:h2:mem:region" + seed + ";DB_CLOSE_ON_EXIT=FALSE");
    db.setAutoCommit(false);
    load(db, new SplittableRandom(seed), calls, accounts);

    var rate = db.prepareStatement("""
        UPDATE calls SET charge = seconds * (SELECT cents FROM tariff WHERE id = calls.tariff) / 60
        WHERE id BETWEEN ? AND ? AND seconds > 600""");
    for (int first = 1; first <= calls; first += BATCH) {
      rate.setInt(1, first);
      rate.setInt(2, first + BATCH - 1);
      rate.executeUpdate();
      db.commit();
    }

    long digest = 0;
    var invoice = db.prepareStatement("""
        SELECT COUNT(*), SUM(seconds), SUM(charge), MAX(callee) FROM calls WHERE account = ?""");
    for (int account = 0; account < accounts; account++) {
      invoice.setInt(1, account);
      digest = digestOf(invoice.executeQuery(), digest);
    }
    return digestOf(db.createStatement().executeQuery("""
        SELECT tariff, started / 86400 d, SUM(charge), MIN(route) FROM calls
        GROUP BY tariff, d ORDER BY tariff, d"""), digest);
  }

  public static void main(String[] args) throws Exception {
    long seed = Long.parseLong(args[0]);
    int percent = Integer.parseInt(args[1]);
    var pool = Executors.newFixedThreadPool(REGIONS);
    var regions = LongStream.range(0, REGIONS)
        .mapToObj(k -> pool.submit(() -> region(seed * 100 + k, percent))).toList();
    pool.shutdown();
    long digest = 0;
    for (var region : regions) digest = digest * 31 + region.get();
    System.out.printf("DIGEST %016x%n", digest);
  }
}
