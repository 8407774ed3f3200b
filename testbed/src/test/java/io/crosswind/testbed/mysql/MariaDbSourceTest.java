package io.crosswind.testbed.mysql;

import io.crosswind.testbed.fleet.MySqlProduct;

class MariaDbSourceTest extends MySqlSourceTest {
  @Override
  MySqlProduct getProduct() {
    return MySqlProduct.MARIADB;
  }
}
